// Sends a store what JSON has no exact form for, and reads it back.
import assert from "node:assert/strict";
import { Buffer } from "node:buffer";

import { serve, transact } from "../../../../examples/node/gateway.mjs";

let work;
void serve("berths", (txn) => work(txn));

async function inStore(operation, body) {
  work = async (txn) => {
    await txn.send(operation, body);
    return (await txn.send("get", { key: body.key })).value ?? "none";
  };
  const call = { host: 0, service: "berths", request: "" };
  return (await transact((txn) => txn.send("call", call))).reply;
}

const big = 2n ** 63n - 2n;
assert.equal(await inStore("add", { key: "n", delta: big }), `${big}`);
assert.equal(await inStore("add", { key: "n", delta: 1, max: big }), `${big}`);
for (const inexact of [{ delta: 2 ** 60 }, { delta: -1, min: NaN }]) {
  await assert.rejects(inStore("add", { key: "m", ...inexact }), /safe integer/);
}
await assert.rejects(inStore("add", { key: "m", delta: big + 2n }), /too large/);

const value = Buffer.alloc(1 << 20, 0xff);
const key = new Uint8Array([0, 0xc3]);
assert.ok(value.equals(Buffer.from((await inStore("put", { key, value })).base64, "base64")));
const escaped = "\0".repeat(1 << 20);
assert.ok(escaped === (await inStore("put", { key, value: escaped })));
process.exit();
