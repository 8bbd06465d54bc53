# Chunk rules of Google's clients

## Problem

Google's async Python client (2.26.0) failed with `InvalidChunk` on a scan of 500 small rows. Every
client test until then read a result that fitted one response. A response ends after 64 KiB, which is
usually inside a row. The API allows that, but this client resets its current row key for each
response, takes the first chunk's empty key as a new one, and finds it out of order.

## Options

| Option | Result |
|---|---|
| End responses only between rows | A row may have 256 MiB, and this client accepts 4 MiB in emulator mode. It would also undo the small messages of `large-rows.md` |
| Repeat the key in the first chunk of every response | By its source, the classic Python client rejects a key inside a split value ("found row key mid cell") |
| Repeat the key, and never split a value among responses | Fails for values over 4 MiB, and a stalled scan holds a larger message |
| Repeat the key only for the client that needs it | Chosen. It is identified by `-data` in its `x-goog-api-client` header. Its responses are parsed once more; other clients get the same bytes as before |

## A second bug of the same kind

Reading the Node client's chunk merger showed that by default it decodes each chunk as UTF-8 and then
joins the strings. Froe split a value over 32 KiB every 128 KiB and before its last byte, so text
that ended in `é` came back with replacement characters and no error. Chunks now end at character
boundaries, which moves a boundary by at most 3 bytes for any value.

The first version of the test used random bytes and `decode: false`, and would have missed this. It
also failed for a reason in the client: Node returns an 8-byte value as a number whenever it is a safe
integer. `GoogleClientsIT` now scans multi-byte text with the default options of all five APIs.
