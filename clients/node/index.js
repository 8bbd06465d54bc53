// Wraps each retry loop of Google's library, so that tokens and timestamps are created outside of
// it. A gRPC interceptor cannot do that: it sees no ID that the attempts of one call share.
const {randomUUID} = require('node:crypto');
const {Bigtable, v2} = require('@google-cloud/bigtable');
// The main module declares these two classes, but does not export them.
const {Mutation} = require('@google-cloud/bigtable/build/src/mutation');
const {PartialFailureError} = require('@google-cloud/bigtable/build/src/table');
const retryLoop = require('@google-cloud/bigtable/build/src/utils/mutateInternal');
const {addInterceptors} = require('./abandoned-writes');
const {getStamp} = require('./token-stamps');
const {trackUnansweredEntries} = require('./unanswered-entries');

/** @import {Entry, MutateCallback, MutateOptions} from '@google-cloud/bigtable' */

let isEnabled = false;

/** @type {typeof import('./types').enableIdempotencyTokens} */
function enableIdempotencyTokens(bigtableClass) {
  if (bigtableClass !== Bigtable) {
    throw new Error(
      `bigtableClass is not the Bigtable export of ${require.resolve('@google-cloud/bigtable')}; ` +
        'install froe-bigtable with --install-links, and only one copy of @google-cloud/bigtable',
    );
  }
  if (!isEnabled) {
    wrapTableWrites();
    wrapGeneratedClient();
    isEnabled = true;
  }
}

/** Every MutateRows call of a Table, Row or AuthorizedView goes through `mutateInternal`. */
function wrapTableWrites() {
  const original = retryLoop.mutateInternal;

  /** @type {typeof original} */
  function mutateInternal(table, metrics, entries, optionsOrCallback, optionalCallback) {
    const hasOptions = typeof optionsOrCallback !== 'function';
    const options = (hasOptions && optionsOrCallback) || {};
    const callback = /** @type {MutateCallback} */ (
      hasOptions ? optionalCallback : optionsOrCallback
    );
    /** @type {Map<unknown, Entry>} */
    const entriesByMessage = new Map();
    for (const entry of listEntries(entries)) {
      // Mutation.parse reads the clock, and the library would repeat it in each attempt.
      entriesByMessage.set(addToken(options.rawMutation ? entry : Mutation.parse(entry)), entry);
    }
    const messages = [...entriesByMessage.keys()];
    const {trackedTable, listUnansweredFailures} = trackUnansweredEntries(table, messages);
    original(trackedTable, metrics, messages, createRawOptions(options), (error, response) => {
      if (error instanceof PartialFailureError) {
        const failures = /** @type {{entry?: Entry}[]} */ (error.errors).concat(
          listUnansweredFailures(),
        );
        for (const failure of failures) {
          failure.entry = entriesByMessage.get(failure.entry);
        }
        Object.assign(error, {errors: failures});
      }
      callback(error, response);
    });
  }

  Object.assign(retryLoop, {mutateInternal});
}

/** The generated client sends every attempt. Its own retries resend the same request. */
function wrapGeneratedClient() {
  const {prototype} = v2.BigtableClient;
  wrapUnaryWrite(prototype, 'mutateRow', addToken);
  wrapUnaryWrite(prototype, 'checkAndMutateRow');
  wrapUnaryWrite(prototype, 'readModifyWriteRow');
  wrapUnaryWrite(v2.BigtableTableAdminClient.prototype, 'dropRowRange');
  const {mutateRows} = prototype;
  Object.assign(prototype, {
    /** @type {typeof mutateRows} */
    mutateRows(request, options) {
      const entries = request?.entries?.map(addToken);
      return mutateRows.call(this, {...request, entries}, addInterceptors(options));
    },
  });
}

/**
 * @param {object} prototype of a generated client
 * @param {string} methodName
 * @param {(request?: object) => object | undefined} [convertRequest]
 */
function wrapUnaryWrite(prototype, methodName, convertRequest = request => request) {
  const original = Reflect.get(prototype, methodName);
  Object.assign(prototype, {
    /** @type {(request?: object, ...rest: object[]) => unknown} */
    [methodName](request, ...rest) {
      const [options, callback] = typeof rest[0] === 'function' ? [{}, ...rest] : rest;
      return original.call(this, convertRequest(request), addInterceptors(options), callback);
    },
  });
}

/**
 * Accepts what the library does: one entry, or an iterable of entries and arrays of entries.
 *
 * @param {Entry} entries
 * @returns {Entry[]}
 */
function listEntries(entries = []) {
  return Symbol.iterator in Object(entries) ? [...entries].flat() : [entries];
}

/**
 * Returns a copy of `write` with a new token, unless it has one.
 *
 * @param {{idempotency?: object | null}} [write] a MutateRow request or a MutateRows entry
 */
function addToken(write) {
  const idempotency = write?.idempotency ?? {
    token: Buffer.from(getStamp() + randomUUID().replaceAll('-', ''), 'hex'),
    startTime: {seconds: Math.floor(Date.now() / 1000)},
  };
  return {...write, idempotency};
}

/**
 * Copies each level of `options` that the library modifies, since calls may share the object.
 *
 * @param {MutateOptions} options
 * @returns {MutateOptions}
 */
function createRawOptions(options) {
  const otherArgs = options.gaxOptions?.otherArgs;
  return {
    ...options,
    rawMutation: true,
    gaxOptions: {
      ...options.gaxOptions,
      otherArgs: {...otherArgs, headers: {...otherArgs?.headers}},
    },
  };
}

module.exports = {enableIdempotencyTokens};
