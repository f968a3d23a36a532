#!/usr/bin/env python3
"""Removes one check at a time, as listed in mutations.txt, and prints the tests that then fail.

Usage, after `mvn test-compile` and with JAVA_HOME set: mutations.py LIBRARY_CLASSPATH [NAME_PATTERN]
LIBRARY_CLASSPATH holds the third-party jars of the tests and junit-platform-launcher.
"""
import concurrent.futures
import glob
import os
import pathlib
import re
import subprocess
import sys
import tempfile

RUNNER_SOURCE = """
import java.util.Arrays;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.*;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

class Runner {
    public static void main(String[] classNames) {
        var listener = new SummaryGeneratingListener();
        var selectors = Arrays.stream(classNames).map(DiscoverySelectors::selectClass).toList();
        LauncherFactory.create().execute(LauncherDiscoveryRequestBuilder.request().selectors(selectors).build(), listener);
        listener.getSummary().getFailures().forEach(f -> System.out.println("FAILED " + f.getTestIdentifier().getUniqueId()));
        System.out.println("FINISHED");
        System.exit(0);
    }
}"""
JAVA_BIN = os.environ["JAVA_HOME"] + "/bin/"
CLASSPATH = ":".join(glob.glob("*/target/classes") + glob.glob("*/target/test-classes") + [sys.argv[1]])


def find_source(module, kind, class_name):
    (path,) = glob.glob(f"{module}/src/{kind}/java/**/{class_name}.java", recursive=True)
    return pathlib.Path(path)


def run_mutation(line):
    name, target, original, replacement, tests = (field.strip() for field in re.split(r"(?<= )\|(?= )", line))
    class_name, _, module = target.partition("@")
    source = find_source(module or "*", "main", class_name)
    pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", original)))
    mutated, match_count = re.subn(pattern, lambda _: replacement, source.read_text(), count=1)
    if match_count == 0:
        return f"STALE    {name}"
    test_sources = [find_source(test.split(":")[0], "test", test.split(":")[1]) for test in tests.split()]
    test_classes = [str(path).split("/java/")[1][: -len(".java")].replace("/", ".") for path in test_sources]
    with tempfile.TemporaryDirectory() as directory:
        pathlib.Path(directory, source.name).write_text(mutated)
        pathlib.Path(directory, "Runner.java").write_text(RUNNER_SOURCE)
        options = ["--add-modules=jdk.incubator.vector", "-cp", directory + ":" + CLASSPATH]
        compilation = subprocess.run(
            [JAVA_BIN + "javac", "-proc:none", *options, "-d", directory, *glob.glob(directory + "/*.java")],
            capture_output=True, text=True)
        if compilation.returncode != 0:
            return f"STALE    {name}: {compilation.stderr}"
        output = subprocess.run(
            [JAVA_BIN + "java", "-Xmx3g", "-XX:ActiveProcessorCount=2", *options, "Runner", *test_classes],
            capture_output=True, text=True).stdout
    if "FINISHED" not in output:
        return f"CRASHED  {name}"
    failures = sorted({".".join(match) for match in re.findall(r"FAILED .*?\.(\w+)\]/\[[\w-]+:(\w+)", output)})
    return f"DETECTED {name}: {' '.join(failures)}" if failures else f"SURVIVED {name}"


lines = pathlib.Path(__file__).with_suffix(".txt").read_text().splitlines()[1:]
selected = [line for line in lines if re.search(sys.argv[2] if len(sys.argv) > 2 else "", line.split(" | ")[0])]
with concurrent.futures.ThreadPoolExecutor(3) as executor:
    for result in executor.map(run_mutation, selected):
        print(result, flush=True)
