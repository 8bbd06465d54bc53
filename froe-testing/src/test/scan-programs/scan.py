"""Prints "KEY FAMILY QUALIFIER TIMESTAMP_MICROS VALUE_SHA256" for each cell of the table "scan".

The argument selects the API: classic or async.
"""

import asyncio
import hashlib
import os
import sys

from google.auth.credentials import AnonymousCredentials
from google.cloud import bigtable
from google.cloud.bigtable.data import BigtableDataClientAsync, ReadRowsQuery

CLIENT_OPTIONS = {
    "project": "froe",
    "credentials": AnonymousCredentials(),
    "client_options": {"api_endpoint": os.environ["BIGTABLE_EMULATOR_HOST"]},
}


def print_cell(row_key, family, qualifier, cell):
    digest = hashlib.sha256(cell.value).hexdigest()
    print(row_key.decode(), family, qualifier.decode(), cell.timestamp_micros, digest)


def scan_table_classic():
    table = bigtable.Client(**CLIENT_OPTIONS).instance("examples").table("scan")
    for row in table.read_rows():
        for family, columns in row.cells.items():
            for qualifier, cells in columns.items():
                for cell in cells:
                    print_cell(row.row_key, family, qualifier, cell)


async def scan_table_async():
    async with BigtableDataClientAsync(**CLIENT_OPTIONS) as client:
        for row in await client.get_table("examples", "scan").read_rows(ReadRowsQuery()):
            for cell in row:
                print_cell(row.row_key, cell.family, cell.qualifier, cell)


if sys.argv[1] == "async":
    asyncio.run(scan_table_async())
else:
    scan_table_classic()
