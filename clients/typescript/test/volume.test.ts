// A firm that offers more than its volume.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { PendingError, VolumeError, type Hold } from "../src/index.js";
import { computeMaxWaitMs, VOLUME_PAUSE_MS, VolumeLimit, type VolumeDemand } from "../src/volume_limit.js";
import { createIdentity, createTransfer, startDevnet, type Devnet } from "./devnet.js";

const CALL_WEIGHT = 200;
const CALLS_PER_PAUSE = 40;
const MAX_WAIT_MS = 20_000;

/** Offers calls to a volume that pays for CALLS_PER_PAUSE in each pause, in simulated time. It counts from startMs. */
function simulateLoad(getOfferedCount: (nowMs: number) => number, startMs: number, isStalled = (_: number) => false) {
  const limit = new VolumeLimit();
  const counts = { paid: 0, refused: 0, dropped: 0 };
  let queue: VolumeDemand[] = [];
  let height = 0n;
  let affordableCount = 0;
  for (let nowMs = VOLUME_PAUSE_MS; nowMs <= 120_000; nowMs += VOLUME_PAUSE_MS) {
    if (nowMs === startMs) Object.assign(counts, { paid: 0, refused: 0, dropped: 0 });
    for (let index = 0; index < getOfferedCount(nowMs); index++) {
      const call = { weight: CALL_WEIGHT, latestSendAtMs: nowMs + MAX_WAIT_MS };
      if (limit.admitCall(nowMs, queue.length * CALL_WEIGHT, call)) queue.push(call);
      else counts.refused++;
    }
    const late = limit.selectLateCalls(nowMs, queue);
    counts.dropped += late.size;
    queue = queue.filter((call) => !late.has(call));
    affordableCount += CALLS_PER_PAUSE;
    if (!isStalled(nowMs)) {
      height++;
      const pendingWeight = queue.length * CALL_WEIGHT;
      const paidCount = queue.splice(0, affordableCount).length;
      affordableCount -= paidCount;
      counts.paid += paidCount;
      limit.recordResult(nowMs, paidCount * CALL_WEIGHT, pendingWeight);
    }
    if (queue.length > 0) limit.recordRefusal(nowMs, height, 500, new Error("firm is at its quota volume"));
  }
  return counts;
}

test("a firm above its volume gets what it can afford, and the rest is refused at once", () => {
  for (const factor of [2, 5, 20]) {
    const { paid, refused, dropped } = simulateLoad(() => factor * CALLS_PER_PAUSE, 60_000);
    assert.ok(paid >= (0.8 * CALLS_PER_PAUSE * 60_000) / VOLUME_PAUSE_MS, `${paid} paid at ${factor}`);
    assert.ok(refused > 4 * dropped, `${refused} refused and ${dropped} dropped at ${factor}`);
  }
});

test("a burst that can wait, and the backlog of a stall, complete", () => {
  const burstCounts = simulateLoad((nowMs) => (nowMs <= 2000 ? 9 * CALLS_PER_PAUSE : 0), 0);
  assert.deepEqual(burstCounts, { paid: 36 * CALLS_PER_PAUSE, refused: 0, dropped: 0 });
  const isStalled = (nowMs: number) => nowMs > 1000 && nowMs < 60_000;
  const stallCounts = simulateLoad(() => CALLS_PER_PAUSE, 0, isStalled);
  assert.deepEqual(stallCounts, { paid: 240 * CALLS_PER_PAUSE, refused: 0, dropped: 0 });
});

test("a hold and its accept wait for the volume only within the hold's lifetime", () => {
  const hold: Hold = { ...createTransfer(1n), kind: "hold", expiresAtMs: 10_000n };
  const accept = { kind: "accept", ...createIdentity(), original: hold } as const;
  assert.equal(computeMaxWaitMs([createTransfer(1n)], 60_000, 0n, 500), 57_500);
  assert.equal(computeMaxWaitMs([hold], 60_000, 0n, 500), 4500);
  assert.equal(computeMaxWaitMs([accept], 60_000, 0n, 500), 7500);
  assert.equal(computeMaxWaitMs([accept], 60_000, 10_000n, 500), 57_500);
});

describe("a firm without volume", { timeout: 300_000 }, () => {
  let devnet: Devnet;
  before(async () => (devnet = await startDevnet()));
  after(() => devnet.stop());

  async function setVolume(bytes: string) {
    const voters = ["firm-000", "firm-001", "firm-002"].map((firm) => devnet.getKeyFile(firm, "consensus"));
    const limits = ["volume_per_second", "volume_burst"].flatMap((name) => ["set_quota", "firm-000", name, bytes]);
    await devnet.applyChange(voters, ...limits);
  }

  test("it learns the quota's name before its timeout, and can cancel", async (context) => {
    await setVolume("1024");
    const client = devnet.createClient("firm-000", { timeoutMs: 600_000 });
    context.after(() => client.closeConnections());
    // This overdraft takes minutes to repay.
    await client.submitBatch(Array.from({ length: 1000 }, () => createTransfer(1n)));
    const hold: Hold = { ...createTransfer(1n), kind: "hold", expiresAtMs: BigInt(Date.now() + 20_000) };
    await assert.rejects(client.submitOperation(hold), (error) => {
      assert.ok(error instanceof PendingError && error.cause instanceof VolumeError);
      assert.match(error.message, /firm-000 is at its quota volume/);
      return true;
    });
    const cancel = await client.submitOperation({ kind: "cancel", id: hold.id, createdAtMs: hold.createdAtMs });
    assert.equal(cancel.result.outcome, "cancelled");
  });

  test("it refuses at once what would be too late behind its backlog", async (context) => {
    const client = devnet.createClient("firm-000", { timeoutMs: 600_000 });
    context.after(() => client.closeConnections());
    const backlog = Promise.allSettled(Array.from({ length: 200 }, () => client.submitOperation(createTransfer(1n))));
    // A hold is queued, and ends as pending, until the client has measured its rate.
    let error: unknown;
    for (let attempt = 0; attempt < 5 && !(error instanceof VolumeError); attempt++) {
      const hold: Hold = { ...createTransfer(1n), kind: "hold", expiresAtMs: BigInt(Date.now() + 20_000) };
      error = await client.submitOperation(hold).catch((cause: unknown) => cause);
    }
    // Pending calls would keep the process alive until their timeout.
    await setVolume("1048576");
    await backlog;
    assert.ok(error instanceof VolumeError, String(error));
  });
});
