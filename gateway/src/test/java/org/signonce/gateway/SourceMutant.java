package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.tools.ToolProvider;

/** Defines the gateway's classes and their tests again, with some of their sources or the ledger's edited. */
public final class SourceMutant extends ClassLoader {
    private final Path outputDirectory;
    private final Set<String> packagePrefixes = new HashSet<>(Set.of("org.signonce.gateway."));

    /** {@code original} must occur once in {@code file}, which is relative to the package of {@code module}. */
    public record Edit(String module, String file, String original, String replacement) {
        public Edit(String file, String original, String replacement) {
            this("gateway", file, original, replacement);
        }
    }

    public SourceMutant(Path outputDirectory, List<Edit> edits) throws IOException {
        super(SourceMutant.class.getClassLoader());
        this.outputDirectory = outputDirectory;
        List<String> arguments = new ArrayList<>(
                List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", outputDirectory.toString()));
        for (Edit edit : edits) {
            Path copy = outputDirectory.resolve(Path.of(edit.file).getFileName());
            Path original = Path.of("..", edit.module, "src/main/java/org/signonce", edit.module, edit.file);
            packagePrefixes.add("org.signonce." + edit.module + ".");
            String source = Files.readString(Files.exists(copy) ? copy : original);
            assertThat(source).containsOnlyOnce(edit.original);
            Files.writeString(copy, source.replace(edit.original, edit.replacement));
            arguments.add(copy.toString());
        }
        var errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    }

    public Class<?> reloadClass(Class<?> type) throws ClassNotFoundException {
        return loadClass(type.getName());
    }

    /** Calls the method {@code name} of a new instance of {@code type}. */
    public static void runScenario(Class<?> type, String name) throws Throwable {
        var constructor = type.getDeclaredConstructor();
        constructor.setAccessible(true);
        Method scenario = type.getDeclaredMethod(name);
        scenario.setAccessible(true);
        try {
            scenario.invoke(constructor.newInstance());
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolves) throws ClassNotFoundException {
        if (packagePrefixes.stream().noneMatch(name::startsWith)) {
            return super.loadClass(name, resolves);
        }
        Class<?> loaded = findLoadedClass(name);
        if (loaded != null) {
            return loaded;
        }
        String fileName = name.replace('.', '/') + ".class";
        Path mutated = outputDirectory.resolve(fileName);
        try (InputStream input =
                Files.exists(mutated) ? Files.newInputStream(mutated) : getResourceAsStream(fileName)) {
            byte[] bytes = input.readAllBytes();
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
