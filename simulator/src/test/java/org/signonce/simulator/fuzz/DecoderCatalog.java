package org.signonce.simulator.fuzz;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Method;

/**
 * Finds the decoders on the class path by reflection, so a new one is tested without being listed: both codecs of each
 * {@link Method} constant, each {@link Codec} constant, and each static method that takes only a {@link ByteReader}.
 */
public final class DecoderCatalog {
    /** This package has no decoder, and its fields cannot be listed without the Vector API, which the simulator's JVM lacks. */
    private static final String VECTOR_API_PACKAGE = "org/signonce/ed25519/";

    private DecoderCatalog() {}

    static List<Decoder<?>> findDecoders() {
        List<Decoder<?>> decoders = new ArrayList<>();
        for (Class<?> type : listClasses()) {
            String prefix = type.getName().substring("org.signonce.".length()) + ".";
            findConstants(type).forEach((name, constant) -> addConstant(prefix + name, constant, decoders));
            for (java.lang.reflect.Method method : type.getDeclaredMethods()) {
                if (Modifier.isStatic(method.getModifiers())
                        && !method.isSynthetic()
                        && Arrays.equals(method.getParameterTypes(), new Class<?>[] {ByteReader.class})) {
                    decoders.add(wrapMethod(prefix + method.getName(), method));
                }
            }
        }
        decoders.sort(Comparator.comparing(Decoder::name));
        return decoders;
    }

    public static List<Method<?, ?>> findMethods() {
        return listClasses().stream()
                .flatMap(type -> findConstants(type).values().stream())
                .filter(Method.class::isInstance)
                .<Method<?, ?>>map(constant -> (Method<?, ?>) constant)
                .toList();
    }

    private static List<Class<?>> listClasses() {
        List<Class<?>> classes = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            Path path = Path.of(entry);
            if (path.endsWith("classes") || entry.matches(".*signonce-[a-z-]+-[0-9.]+\\.jar")) {
                listClassNames(path).forEach(className -> classes.add(loadClass(className)));
            }
        }
        return classes;
    }

    private static List<String> listClassNames(Path path) {
        List<String> fileNames;
        try {
            if (Files.isDirectory(path)) {
                try (Stream<Path> files = Files.walk(path)) {
                    fileNames =
                            files.map(file -> path.relativize(file).toString()).toList();
                }
            } else {
                try (JarFile jar = new JarFile(path.toFile())) {
                    fileNames = jar.stream().map(JarEntry::getName).toList();
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return fileNames.stream()
                .filter(name -> name.startsWith("org/signonce/") && name.endsWith(".class"))
                .filter(name -> !name.startsWith(VECTOR_API_PACKAGE))
                .map(name -> name.replaceFirst("\\.class$", "").replace('/', '.'))
                .toList();
    }

    private static Class<?> loadClass(String className) {
        try {
            return Class.forName(className, false, DecoderCatalog.class.getClassLoader());
        } catch (ClassNotFoundException exception) {
            throw new LinkageError("cannot load " + className, exception);
        }
    }

    /** Returns the {@link Method} and {@link Codec} constants of {@code type} by field name. */
    private static Map<String, Object> findConstants(Class<?> type) {
        Map<String, Object> constants = new TreeMap<>();
        for (Field field : type.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())
                    && (field.getType() == Method.class || field.getType() == Codec.class)) {
                field.setAccessible(true);
                try {
                    constants.put(field.getName(), field.get(null));
                } catch (IllegalAccessException exception) {
                    throw new LinkageError("cannot read " + field, exception);
                }
            }
        }
        return constants;
    }

    private static void addConstant(String name, Object constant, List<Decoder<?>> decoders) {
        if (constant instanceof Method<?, ?> method) {
            decoders.add(Decoder.of(name + ".request", method.requestCodec()));
            decoders.add(Decoder.of(name + ".response", method.responseCodec()));
        } else {
            decoders.add(Decoder.of(name, (Codec<?>) constant));
        }
    }

    private static Decoder<Object> wrapMethod(String name, java.lang.reflect.Method method) {
        method.setAccessible(true);
        boolean hasEncoder =
                method.getName().equals("readFrom") && Encodable.class.isAssignableFrom(method.getReturnType());
        return new Decoder<>(
                name,
                reader -> invokeReader(method, reader),
                hasEncoder ? (writer, value) -> writer.write((Encodable) value) : null);
    }

    private static Object invokeReader(java.lang.reflect.Method method, ByteReader reader) {
        try {
            return method.invoke(null, reader);
        } catch (InvocationTargetException exception) {
            if (exception.getCause() instanceof RuntimeException cause) {
                throw cause;
            }
            throw (Error) exception.getCause();
        } catch (IllegalAccessException exception) {
            throw new LinkageError("cannot call " + method, exception);
        }
    }
}
