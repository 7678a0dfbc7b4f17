// Prints the title of each note whose id it is given.
import { createInterface } from "node:readline";
import { PrismaPg } from "@prisma/adapter-pg";
import { PrismaClient } from "@prisma/client";

const prisma = new PrismaClient({ adapter: new PrismaPg({}) });
for await (const id of createInterface({ input: process.stdin })) {
  const note = await prisma.notes.findUnique({ where: { id: Number(id) } });
  console.log(note.title);
}
await prisma.$disconnect();
