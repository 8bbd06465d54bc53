// Runs each write method of Google's library against a server that fails its first attempts.
const assert = require('node:assert/strict');
const {once} = require('node:events');
const {after, before, describe, test} = require('node:test');
const {promisify} = require('node:util');
const {Bigtable, v2} = require('@google-cloud/bigtable');
const protos = require('@google-cloud/bigtable/build/protos/protos');
const {googleAuthLibrary, grpc} = require('google-gax');
const {enableIdempotencyTokens} = require('../index');

const {MutateRowRequest, MutateRowsRequest, MutateRowsResponse} = protos.google.bigtable.v2;
const {OK, CANCELLED, UNAVAILABLE, UNKNOWN, INVALID_ARGUMENT} = grpc.status;
const STAMP = '0123456789abcdef0000000000000007';
const CELLS = {f: {q: 'value'}};

/** @typedef {import('@google-cloud/bigtable').protos.google.bigtable.v2.MutateRowsRequest.IEntry} Write */

/** @type {Map<string, Write[][]>} */
const attemptsByRowKey = new Map();
/** @type {Map<string, number>} */
const lastAttemptMillisByRowKey = new Map();
/** @type {Map<string, number>} */
const failureMillisByMethod = new Map();
const server = new grpc.Server();
/** @type {Bigtable} */
let client;
/** @type {import('@google-cloud/bigtable').Table} */
let table;

/**
 * Returns the attempt's index in its call. Each call succeeds in its third attempt.
 *
 * @param {Write[]} writes
 */
function recordAttempt(writes) {
  const rowKey = String(writes[0].rowKey);
  const attempts = attemptsByRowKey.get(rowKey) ?? [];
  attemptsByRowKey.set(rowKey, [...attempts, writes]);
  lastAttemptMillisByRowKey.set(rowKey, performance.now());
  return attempts.length % 3;
}

/** @type {import('google-gax').grpc.handleUnaryCall<Write, Uint8Array>} */
function mutateRow(call, callback) {
  callback(recordAttempt([call.request]) < 2 ? {code: UNAVAILABLE} : null, new Uint8Array());
}

/** @type {import('google-gax').grpc.handleUnaryCall<Buffer, Uint8Array>} */
function failCall(call, callback) {
  failureMillisByMethod.set(call.getPath(), performance.now());
  callback({code: UNAVAILABLE});
}

/**
 * Fails the first attempt, and in the second the entries at even indexes.
 *
 * @type {import('google-gax').grpc.handleServerStreamingCall<{entries: Write[]}, Uint8Array>}
 */
function mutateRows(call) {
  const headers = new grpc.Metadata();
  headers.set('froe-token-stamp', STAMP);
  call.sendMetadata(headers);
  const attemptIndex = recordAttempt(call.request.entries);
  const rowKey = String(call.request.entries[0].rowKey);
  if (rowKey === 'silent') {
    return;
  }
  if (rowKey === 'partly-answered') {
    const entries = [OK, INVALID_ARGUMENT].map((code, index) => ({index, status: {code}}));
    call.write(MutateRowsResponse.encode({entries}).finish());
    call.emit('error', {code: UNKNOWN});
    return;
  }
  if (attemptIndex === 0) {
    if (rowKey === 'after-response') {
      const entries = [{index: 0, status: {code: UNAVAILABLE}}];
      call.write(MutateRowsResponse.encode({entries}).finish());
    }
    call.emit('error', {code: UNAVAILABLE});
    return;
  }
  const entries = call.request.entries.map((entry, index) => {
    const finalCode = String(entry.rowKey) === 'invalid' ? INVALID_ARGUMENT : OK;
    return {index, status: {code: attemptIndex === 1 && index % 2 === 0 ? UNAVAILABLE : finalCode}};
  });
  call.write(MutateRowsResponse.encode({entries}).finish());
  if (rowKey === 'before-trailers' && attemptIndex === 2) {
    call.emit('error', {code: UNAVAILABLE});
  } else {
    call.end();
  }
}

/**
 * Checks that each retry repeats its entries' tokens and timestamps, and that no two entries share
 * a token.
 *
 * @param {string[]} rowKeys
 * @param {number} expectedTokenCount
 */
function checkAttempts(rowKeys, expectedTokenCount) {
  const tokens = new Set();
  for (const attempts of rowKeys.map(key => attemptsByRowKey.get(key) ?? [])) {
    for (let index = 0; index < attempts.length; index += 3) {
      const writes = attempts[index];
      const failedWrites = writes.filter((_, entryIndex) => entryIndex % 2 === 0);
      assert.deepEqual(attempts.slice(index + 1, index + 3), [writes, failedWrites]);
      for (const {idempotency} of writes) {
        assert.ok(idempotency?.token);
        assert.ok(Math.abs(Number(idempotency.startTime?.seconds) - Date.now() / 1000) < 600);
        tokens.add(Buffer.from(idempotency.token).toString('hex'));
      }
    }
  }
  assert.equal(tokens.size, expectedTokenCount);
}

/** @type {[method: string, write: () => Promise<unknown>][]} */
const TOKENLESS_WRITES = [
  [
    '/google.bigtable.v2.Bigtable/CheckAndMutateRow',
    () => table.row('r').filter({all: true}, {onMatch: [{method: 'delete'}]}),
  ],
  ['/google.bigtable.v2.Bigtable/ReadModifyWriteRow', () => table.row('r').increment('f:q')],
  ['/google.bigtable.admin.v2.BigtableTableAdmin/DropRowRange', () => table.deleteRows('r')],
];

before(async () => {
  enableIdempotencyTokens(Bigtable);
  const service = '/google.bigtable.v2.Bigtable';
  server.register(`${service}/MutateRow`, mutateRow, Buffer.from, MutateRowRequest.decode, 'unary');
  server.register(
    `${service}/MutateRows`,
    mutateRows,
    Buffer.from,
    MutateRowsRequest.decode,
    'serverStream',
  );
  for (const [method] of TOKENLESS_WRITES) {
    server.register(method, failCall, Buffer.from, bytes => bytes, 'unary');
  }
  const bindServer = promisify(server.bindAsync.bind(server));
  const port = await bindServer('127.0.0.1:0', grpc.ServerCredentials.createInsecure());
  process.env.BIGTABLE_EMULATOR_HOST = `127.0.0.1:${port}`;
  const authClient = new googleAuthLibrary.OAuth2Client();
  client = new Bigtable({projectId: 'p', authClient, metricsEnabled: false});
  table = client.instance('i').table('t');
});

after(async () => {
  await client.close();
  server.forceShutdown();
});

/** @param {string} key */
function createRawEntry(key) {
  return {rowKey: Buffer.from(key), mutations: [{deleteFromRow: {}}]};
}

/** @type {[name: string, entryCount: number, write: (key: string) => Promise<unknown>][]} */
const WRITE_METHODS = [
  ['table.insert', 3, key => table.insert(Array(3).fill({key, data: CELLS}))],
  ['table.mutate', 3, key => table.mutate([Array(3).fill({key, method: 'delete'})])],
  ['table.mutate of a Set', 1, key => table.mutate(new Set([{key, method: 'delete'}]))],
  [
    'raw table.mutate',
    3,
    key => table.mutate(Array(3).fill(createRawEntry(key)), {rawMutation: true}),
  ],
  ['row.create', 1, key => table.row(key).create({entry: CELLS})],
  ['row.save', 1, key => table.row(key).save(CELLS)],
  ['row.delete', 1, key => table.row(key).delete()],
  ['row.deleteCells', 1, key => table.row(key).deleteCells(['f:q'])],
];

// The library waits for seconds before each retry. Each test has its own row keys.
describe('enableIdempotencyTokens', {concurrency: true}, () => {
  for (const [name, entryCount, write] of WRITE_METHODS) {
    test(`${name} repeats its tokens and timestamps only in retries`, async () => {
      await write(name);
      await write(name);

      checkAttempts([name], 2 * entryCount);
    });
  }

  for (const key of ['after-response', 'before-trailers']) {
    test(`a batch survives a failure of its call ${key}`, async () => {
      await table.insert(Array(3).fill({key, data: CELLS}));

      assert.equal(attemptsByRowKey.get(key)?.length, 3);
      checkAttempts([key], 3);
    });
  }

  test('delays the failure of a cancelled stream of the generated client', async context => {
    const generatedClient = new v2.BigtableClient(client.options.BigtableClient);
    context.after(() => generatedClient.close());
    const stream = generatedClient.mutateRows({entries: [createRawEntry('silent')]}).resume();
    await once(stream, 'metadata');
    const startMillis = performance.now();

    stream.cancel();

    await assert.rejects(once(stream, 'end'), {code: CANCELLED});
    assert.ok(performance.now() - startMillis > 900);
  });

  test('concurrent calls can share one options object', async () => {
    const keys = ['a', 'b', 'c'];
    const options = {timeout: 60_000, otherArgs: {headers: {}}};

    await Promise.all(keys.map(key => table.insert({key, data: CELLS}, options)));

    checkAttempts(keys, 3);
    assert.deepEqual(options, {timeout: 60_000, otherArgs: {headers: {}}});
  });

  test('a partial failure names the entry that the application passed', async () => {
    const entries = ['row', 'invalid'].map(key => ({key, data: CELLS}));

    const {errors} = await table.insert(entries).catch(error => error);

    assert.equal(errors.length, 1);
    assert.equal(errors[0].entry, entries[1]);
  });

  test('a partial failure lists the entries that got no status', async () => {
    const entries = ['partly-answered', 'invalid', 'unanswered'].map(key => ({key, data: CELLS}));

    /** @type {{errors: {code: number, entry: object}[]}} */
    const {errors} = await table.insert(entries).catch(error => error);

    assert.deepEqual(
      errors.map(({code, entry}) => [code, entry]),
      [
        [INVALID_ARGUMENT, entries[1]],
        [UNKNOWN, entries[2]],
      ],
    );
  });

  test('keeps the token of the application', async () => {
    const token = Buffer.from('12345678');

    await table.mutate({...createRawEntry('own-token'), idempotency: {token}}, {rawMutation: true});

    const sentTokens = attemptsByRowKey
      .get('own-token')
      ?.map(([write]) => write.idempotency?.token);
    assert.deepEqual(sentTokens, [token, token, token]);
  });

  test('the generated client repeats the token of a reused request only in retries', async context => {
    const generatedClient = new v2.BigtableClient(client.options.BigtableClient);
    context.after(() => generatedClient.close());
    const request = createRawEntry('generated');

    await generatedClient.mutateRow(request);
    assert.ifError(await new Promise(resolve => generatedClient.mutateRow(request, resolve)));

    checkAttempts(['generated'], 2);
  });

  test('delays the failure of an attempt that may be unanswered', async () => {
    const tableWithoutRetries = client.instance('i').table('t');
    tableWithoutRetries.maxRetries = 0;

    await assert.rejects(tableWithoutRetries.row('abandoned').delete(), {code: UNAVAILABLE});

    assert.ok(performance.now() - Number(lastAttemptMillisByRowKey.get('abandoned')) > 900);
  });

  for (const [method, write] of TOKENLESS_WRITES) {
    test(`delays the failure of ${method}`, async () => {
      await assert.rejects(write(), {code: UNAVAILABLE});

      assert.ok(performance.now() - Number(failureMillisByMethod.get(method)) > 900);
    });
  }

  test('refuses another copy of the library, whose writes would have no tokens', () => {
    assert.throws(() => enableIdempotencyTokens(class extends Bigtable {}), /only one copy/);
  });
});

test('a token starts with the stamp of an earlier response', async () => {
  await table.insert({key: 'before-stamp', data: CELLS});
  await table.insert({key: 'after-stamp', data: CELLS});

  const token = attemptsByRowKey.get('after-stamp')?.[0][0].idempotency?.token ?? '';
  assert.ok(Buffer.from(token).toString('hex').startsWith(STAMP));
});
