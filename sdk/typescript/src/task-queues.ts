/** Runs the tasks of each named queue one at a time. A queue exists only while it has tasks. */
export class TaskQueues {
  readonly #lastTasksByQueue = new Map<string, Promise<unknown>>();

  runInOrder<T>(queueName: string, task: () => Promise<T>): Promise<T> {
    const tasks = this.#lastTasksByQueue;
    const result = Promise.resolve(tasks.get(queueName)).then(task);
    const lastTask: Promise<unknown> = Promise.allSettled([result]).then(
      () => tasks.get(queueName) === lastTask && tasks.delete(queueName),
    );
    tasks.set(queueName, lastTask);
    return result;
  }

  async awaitQueuedTasks(): Promise<void> {
    await Promise.all(this.#lastTasksByQueue.values());
  }
}
