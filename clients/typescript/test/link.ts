// A TCP proxy on loopback that simulates the client's link.
import { once } from "node:events";
import net, { type AddressInfo, type Socket } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

const SEGMENT_BYTES = 4096;

/** All connections through one Link share its rate toward the client. */
export class Link {
  /** The bytes that the link has carried toward the client. */
  byteCount = 0;
  #freeAtMs = 0;

  constructor(
    private readonly context: TestContext,
    private readonly roundTripMs: number,
    private readonly bytesPerSecond = Infinity,
  ) {}

  /** Returns an endpoint that leads to endpoint through the link. */
  async addEndpoint(endpoint: string): Promise<string> {
    const { protocol, hostname, port } = new URL(endpoint);
    const server = net.createServer({ noDelay: true }, (client) => {
      const validator = net.connect({ host: hostname, port: Number(port), noDelay: true }).on("error", () => {});
      const closeSockets = () => [client, validator].forEach((socket) => socket.destroy());
      client.on("error", closeSockets).on("close", closeSockets);
      this.context.after(closeSockets);
      client.on("data", (chunk) => this.#writeLater(validator, chunk));
      void this.#forwardResponses(validator, client).catch(closeSockets);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    this.context.after(() => void server.close());
    return `${protocol}//127.0.0.1:${(server.address() as AddressInfo).port}`;
  }

  #writeLater(socket: Socket, chunk: Buffer): void {
    setTimeout(() => socket.write(chunk), this.roundTripMs / 2);
  }

  async #forwardResponses(validator: Socket, client: Socket): Promise<void> {
    for await (const chunk of validator as AsyncIterable<Buffer>) {
      for (let offset = 0; offset < chunk.length && !client.destroyed; offset += SEGMENT_BYTES) {
        const segment = chunk.subarray(offset, offset + SEGMENT_BYTES);
        const nowMs = performance.now();
        this.#freeAtMs = Math.max(this.#freeAtMs, nowMs) + (1000 * segment.length) / this.bytesPerSecond;
        if (this.#freeAtMs > nowMs) await sleep(this.#freeAtMs - nowMs);
        this.byteCount += segment.length;
        this.#writeLater(client, segment);
      }
    }
    setTimeout(() => client.end(), this.roundTripMs / 2);
  }
}
