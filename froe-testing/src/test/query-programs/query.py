"""Prints the column n of each argument's query. After the first row, awaits the end of input."""

import asyncio
import os
import sys

from google.auth.credentials import AnonymousCredentials
from google.cloud.bigtable.data import BigtableDataClientAsync


async def run_queries() -> None:
    async with BigtableDataClientAsync(
        project="froe",
        credentials=AnonymousCredentials(),
        client_options={"api_endpoint": os.environ["BIGTABLE_EMULATOR_HOST"]},
    ) as client:
        for sql in sys.argv[1:]:
            rows = await client.execute_query(sql, "examples", parameters={"site": "s0"})
            async for row in rows:
                print(row["n"], flush=True)
                sys.stdin.read()


asyncio.run(run_queries())
