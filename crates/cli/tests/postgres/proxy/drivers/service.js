// A service with no Amalgam SDK. `drivers.rs` says what it must do.
const assert = require("node:assert/strict");
const readline = require("node:readline");
const { Pool } = require("pg");

const connectionString = process.argv[2];
const pool = new Pool({ connectionString, options: "--amalgam.unjoined_writes=refused" });
pool.on("error", () => {});
pool.on("connect", (db) => db.on("error", () => {}));

async function add(token, cell, amount) {
  const db = await pool.connect();
  try {
    await db.query("BEGIN");
    await db.query("SELECT amalgam_join($1)", [token]);
    await db.query("UPDATE cells SET n = n + $1 WHERE id = $2", [amount, cell]);
    // This driver sends all values as text. Neither a list nor an absent key may lock the table.
    const { rows } = await db.query("SELECT n FROM cells WHERE id = ANY($1)", [[cell, 99]]);
    await db.query("COMMIT");
    return rows[0].n;
  } catch (error) {
    await db.query("ROLLBACK");
    throw error;
  } finally {
    db.release();
  }
}

async function check() {
  const row = { a: "it's \\ é", b: Buffer.from([0, 255]), c: new Date(86400123), d: { x: [1] } };
  const echo = "SELECT $1::text a, $2::bytea b, $3::timestamptz c, $4::jsonb d";
  assert.deepEqual((await pool.query(echo, Object.values(row))).rows, [row]);
  await assert.rejects(pool.query("TABLE cells"), { code: "0A000" });
  const plain = new Pool({ connectionString });
  const results = await plain.query("CREATE TABLE t (id int); INSERT INTO t VALUES (1), (2); TABLE t");
  assert.deepEqual(results.map((it) => `${it.command} ${it.rowCount}`), ["CREATE null", "INSERT 2", "SELECT 2"]);
  await assert.rejects(plain.query("SELECT nothing FROM t"), { code: "42703", position: "8" });
  await plain.end();
  return "checked";
}

(async () => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const added = () => add(...line.split(" ")).catch((error) => `error ${error.code}`);
    console.log(await (line === "check" ? check() : added()));
  }
  await pool.end();
})();
