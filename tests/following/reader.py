"""Prints the title of each note whose id it is given."""

import asyncio
import sys

import asyncpg


async def main():
    connection = await asyncpg.connect()
    for line in sys.stdin:
        print(await connection.fetchval("SELECT title FROM notes WHERE id = $1", int(line)), flush=True)
    await connection.close()


asyncio.run(main())
