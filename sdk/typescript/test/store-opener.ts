// Runs as a worker thread or a process. Opens the store in the last argument, and prints the result.
import { Store } from "../src/store.js";

try {
  await Store.open(process.argv.at(-1) as string, "test", false);
  console.log("opened");
} catch (error) {
  console.log(String(error));
}
