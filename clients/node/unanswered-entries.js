// The library's PartialFailureError lists only the entries that got a status. A program that
// repeats that list would lose the entries that were unanswered when the call failed.

/** @typedef {Parameters<typeof import('@google-cloud/bigtable/build/src/utils/mutateInternal').mutateInternal>[0]} Table */

/**
 * Returns a view of `table` that observes the attempts of one batch, and a function that returns a
 * failure with the last attempt's status for each of `messages` that no attempt has answered.
 *
 * @param {Table} table
 * @param {unknown[]} messages the entries of the batch, as the attempts send them
 */
function trackUnansweredEntries(table, messages) {
  const unansweredMessages = new Set(messages);
  let status = {code: 2, message: 'the call ended without a status for this entry'};

  /** @param {Parameters<Table['bigtable']['request']>[0] & {reqOpts: {entries: unknown[]}}} config */
  function request(config) {
    return table.bigtable
      .request(config)
      .on('data', (/** @type {{entries: {index: number}[]}} */ response) => {
        for (const {index} of response.entries) {
          unansweredMessages.delete(config.reqOpts.entries[index]);
        }
      })
      .on('error', (/** @type {typeof status} */ {code, message}) => {
        status = {code, message};
      });
  }

  const bigtable = Object.create(table.bigtable, {request: {value: request}});
  return {
    /** @type {Table} */
    trackedTable: Object.create(table, {bigtable: {value: bigtable}}),
    listUnansweredFailures: () => [...unansweredMessages].map(entry => ({...status, entry})),
  };
}

module.exports = {trackUnansweredEntries};
