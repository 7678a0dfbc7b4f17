**Cost.** A large table is copied in one piece if it has such an index, or if a role with fewer rights owns it or its schema. With
such an index and a generated column it is left out, and the report says which role can import it. Other roles' tables with
generated columns are locked against new indexes, and so against vacuum, until the import ends.
That lock needs `UPDATE` and a primary. Without it, such a table is [left out](x16-import-ran-an-index-made-meanwhile.md).
