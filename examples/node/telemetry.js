// Stores each input line "DEVICE VALUE", prints it as read back, and finally counts the rows.
const readline = require('node:readline');
const {Bigtable} = require('@google-cloud/bigtable');
const {enableIdempotencyTokens} = require('froe-bigtable');
const {OAuth2Client} = require('google-auth-library');

// Froe applies each write once, however often the library retries it.
enableIdempotencyTokens(Bigtable);

async function main() {
  if (!process.env.BIGTABLE_EMULATOR_HOST) {
    throw new Error('BIGTABLE_EMULATOR_HOST is not set, expected HOST:PORT of Froe');
  }
  // Without metricsEnabled: false, the client exports metrics to Google.
  const client = new Bigtable({
    projectId: 'froe',
    authClient: new OAuth2Client(),
    metricsEnabled: false,
  });
  const table = client.instance('examples').table('node');
  const [exists] = await table.exists();
  if (!exists) {
    await table.create({
      splits: ['2', '4', '6', '8'].map(key => Buffer.from(key)),
      families: [{name: 'samples', rule: {versions: 10}}],
    });
  }

  for await (const line of readline.createInterface({input: process.stdin})) {
    const [device, value] = line.split(' ');
    await table.insert({key: device, data: {samples: {value}}});
    const [[row]] = await table.getRows({keys: [device], filter: {column: {cellLimit: 1}}});
    console.log(device, row.data.samples.value[0].value);
  }

  const [rows] = await table.getRows();
  console.log(`rows ${rows.length}`);
  await client.close();
}

main().catch(error => {
  console.error(error);
  process.exit(1);
});
