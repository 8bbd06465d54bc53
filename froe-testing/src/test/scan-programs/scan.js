// Prints "KEY FAMILY QUALIFIER TIMESTAMP_MICROS VALUE_SHA256" for each cell of the table "scan".
const {createHash} = require('node:crypto');
const {Bigtable} = require('@google-cloud/bigtable');
const {OAuth2Client} = require('google-auth-library');

async function scanTable() {
  if (!process.env.BIGTABLE_EMULATOR_HOST) {
    throw new Error('BIGTABLE_EMULATOR_HOST is not set, expected HOST:PORT of Froe');
  }
  const client = new Bigtable({
    projectId: 'froe',
    authClient: new OAuth2Client(),
    metricsEnabled: false,
  });
  const [rows] = await client.instance('examples').table('scan').getRows();
  for (const row of rows) {
    for (const [family, columns] of Object.entries(row.data)) {
      for (const [qualifier, cells] of Object.entries(columns)) {
        for (const cell of cells) {
          const digest = createHash('sha256').update(cell.value).digest('hex');
          console.log(`${row.id} ${family} ${qualifier} ${cell.timestamp} ${digest}`);
        }
      }
    }
  }
  await client.close();
}

scanTable().catch(error => {
  console.error(error);
  process.exit(1);
});
