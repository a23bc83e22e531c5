/** Bounds the number of concurrent tasks. The others start in order of arrival. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();

  constructor(private freeCount: number) {}

  async runTask<T>(task: () => Promise<T>): Promise<T> {
    if (this.freeCount > 0) this.freeCount--;
    else await new Promise<void>((resolve) => this.#waiters.add(resolve));
    try {
      return await task();
    } finally {
      const [waiter] = this.#waiters;
      if (waiter) {
        this.#waiters.delete(waiter);
        waiter();
      } else {
        this.freeCount++;
      }
    }
  }
}
