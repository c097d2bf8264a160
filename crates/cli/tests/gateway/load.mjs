// Until its input ends, sixteen owners add one to a Rust store and to a gateway's store in each transaction.
// Then it prints how many commits were acknowledged.
import assert from "node:assert/strict";

import { serve, transact } from "../../../../examples/node/gateway.mjs";

void serve("berths", async (txn, key) => {
  const value = `${Number((await txn.send("get", { key, for_update: true })).value) + 1}`;
  await txn.send("put", { key, value });
  return value;
});

let isOver = false;
process.stdin.on("end", () => (isOver = true)).resume();
const counts = [[], [], [], []];

async function own(key) {
  while (!isOver) {
    const count = await transact(async (txn) => {
      const here = await txn.send("call", { host: 0, service: "berths", request: `${key}` });
      const there = await txn.send("call", { host: 1, service: "inventory", request: `add ${key} 1` });
      assert.deepEqual(here, there);
      return Number(here.reply);
    });
    counts[key].push(count);
  }
}

await Promise.all([...Array(13).fill(0), 1, 2, 3].map(own));
for (const seen of counts) {
  seen.sort((a, b) => a - b).forEach((count, index) => assert.equal(count, index + 1));
}
console.log(counts.map((seen) => seen.length).join(" "));
process.exit();
