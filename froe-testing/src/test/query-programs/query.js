// Prints the column n of each query in the arguments. After the first row, awaits the end of input.
const {readFileSync, writeSync} = require('node:fs');
const {Bigtable, SqlTypes} = require('@google-cloud/bigtable');
const {OAuth2Client} = require('google-auth-library');

/** @returns {Promise<void>} */
async function runQueries() {
  if (!process.env.BIGTABLE_EMULATOR_HOST) {
    throw new Error('BIGTABLE_EMULATOR_HOST is not set, expected HOST:PORT of Froe');
  }
  const client = new Bigtable({
    projectId: 'froe',
    // @ts-expect-error A client without credentials contacts no metadata host.
    authClient: new OAuth2Client(),
    metricsEnabled: false,
  });
  const instance = client.instance('examples');
  for (const query of process.argv.slice(2)) {
    const [preparedStatement] = await instance.prepareStatement({
      query,
      parameterTypes: {site: SqlTypes.String()},
    });
    const rows = instance.createExecuteQueryStream({preparedStatement, parameters: {site: 's0'}});
    for await (const row of rows) {
      writeSync(1, `${row.get('n')}\n`);
      readFileSync(0);
    }
  }
  await client.close();
}

runQueries().catch(error => {
  console.error(error);
  process.exit(1);
});
