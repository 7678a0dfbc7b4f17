// Prints the title of each note whose id it is given.
import { createInterface } from "node:readline";
import postgres from "postgres";

const sql = postgres();
for await (const id of createInterface({ input: process.stdin })) {
  const [note] = await sql`SELECT title FROM notes WHERE id = ${Number(id)}`;
  console.log(note.title);
}
await sql.end();
