package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Wallet;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * Directory names that are not ASCII, under locales that cannot decode them. Only shell scripts handle those names, so
 * the locale of this JVM does not matter.
 */
class LocaleTest {
    /** Runs before each script. {@code $accented} is UTF-8, and {@code $latin1} is not. */
    private static final String PROLOGUE = """
            accented=$'caf\\xc3\\xa9' latin1=$'caf\\xe9'
            trap 'rm -rf "$root"/caf*' EXIT
            expect_usage_error() { local code=0; "$@" || code=$?; ((code == 2)); }
            expect_entries() { diff <(ls -d "$root"/caf* | sort) <(printf '%s\\n' "${@/#/$root/}" | sort); }
            """;

    @TempDir
    Path root;

    /** Creates the layout of the release archive, with this build's classes. */
    @BeforeEach
    void createInstallation() throws IOException {
        Path libraryDirectory = Files.createDirectories(root.resolve("installation/lib"));
        Files.copy(
                Path.of("..", "signonce"), root.resolve("installation/signonce"), StandardCopyOption.COPY_ATTRIBUTES);
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Arrays.stream(JvmOptions.getClassPath().split(File.pathSeparator, -1))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(libraryDirectory.resolve("signonce-all.jar")), manifest).close();
        Path hostsFile = Files.writeString(root.resolve("hosts"), "127.0.0.1\n");
        Path topologyFile = Files.writeString(root.resolve("topology.json"), ClusterLifeCycleTest.TOPOLOGY);
        CommandResult.runCommand(
                        "cluster",
                        "generate",
                        "--cluster",
                        root.resolve("network"),
                        "--hosts",
                        hostsFile,
                        "--topology",
                        topologyFile)
                .requireSuccess();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LC_ALL=POSIX", "LANG=C.UTF-8 LC_TIME=xx_XX"})
    void launcherUsesAnAccentedWorkingDirectoryArgumentAndVariable(String localeVariables) throws Exception {
        runScript(localeVariables, """
                mkdir "$accented" && cp -a installation "$accented" && cd "$accented"
                installation/signonce wallet create --network ../network/network.json
                test -f .signonce/wallet/owner.key
                cd "$root"
                SIGNONCE_DATA_DIRECTORY=$accented/'data$$' installation/signonce init \\
                  --config "$accented/../network/nodes/watchtower-0/node.json"
                test -f "$accented"/'data$$'/identity.json
                expect_entries "$accented"
                """);
    }

    @Test
    void nodesOfALocalClusterRunInAnAccentedDirectory() throws Exception {
        runScript("", """
                mkdir "$accented" && cp -a installation "$accented" && cd "$accented"
                installation/signonce cluster up --topology ../topology.json || true
                installation/signonce cluster status || failed=1
                installation/signonce cluster down | grep 'Stopped 6 nodes'
                test -z "${failed:-}"
                expect_entries "$accented"
                """);
    }

    @Test
    void launcherRefusesNamesThatAreNotUtf8() throws Exception {
        String output = runScript("LANG=C.UTF-8", """
                mkdir "$latin1" && ln -s "$latin1" link
                expect_usage_error installation/signonce wallet create --network network/network.json -w "$latin1/w"
                SIGNONCE_CLUSTER=$latin1 expect_usage_error installation/signonce cluster up
                expect_usage_error installation/signonce cluster up --cluster link
                cd "$latin1"
                expect_usage_error ../installation/signonce wallet create --network "$root/network/network.json"
                test -z "$(ls -A)"
                expect_entries "$latin1"
                """);

        assertThat(output.lines())
                .filteredOn(line -> line.contains("character set UTF-8"))
                .hasSize(4);
    }

    @Test
    void commandAndSdkWithoutTheLauncherRefuseAnUndecodedWorkingDirectory() throws Exception {
        String output = runScript("", """
                mkdir "$accented" && cd "$accented"
                run_class() { "$SIGNONCE_JAVA_HOME/bin/java" -cp "$root/installation/lib/*" "$@"; }
                expect_usage_error run_class org.signonce.cli.SignonceCommand \\
                  cluster generate --hosts "$root/hosts" --topology "$root/topology.json"
                run_class '%s' "$root/network/network.json" && exit 1
                expect_entries "$accented"
                """.formatted(CreateWalletMain.class.getName()));

        assertThat(output.lines())
                .filteredOn(line -> line.contains("the working directory"))
                .hasSize(2);
    }

    /** An application that creates a wallet under its working directory. */
    static final class CreateWalletMain {
        private CreateWalletMain() {}

        public static void main(String[] arguments) {
            Wallet.create(NetworkDirectory.read(Path.of(arguments[0])), Path.of("wallet"))
                    .close();
        }
    }

    private String runScript(String localeVariables, String script) throws Exception {
        Path scriptFile = Files.writeString(root.resolve("script.sh"), PROLOGUE + script);
        return Processes.runProcess(
                root,
                "bash",
                "-o",
                "pipefail",
                "-c",
                "env -i PATH=\"$PATH\" SIGNONCE_JAVA_HOME=\"$JAVA_HOME\" root=\"$PWD\" %s bash -eu \"$0\" 2>&1 | tr -cd '\\12\\40-\\176'"
                        .formatted(localeVariables),
                scriptFile);
    }
}
