// Writes the static files of both pages to target/site.
import { join } from "node:path";
import { build } from "esbuild";

const PACKAGE_DIRECTORY = join(import.meta.dirname, "..", "..");
export const SITE_DIRECTORY = join(PACKAGE_DIRECTORY, "target", "site");

await build({
  absWorkingDir: join(PACKAGE_DIRECTORY, "pages"),
  entryPoints: ["wallet.ts", "till.ts", "offline-worker.ts", "wallet.html", "till.html", "pages.css"],
  loader: { ".html": "copy" },
  outdir: SITE_DIRECTORY,
  bundle: true,
  minify: true,
  format: "esm",
});
