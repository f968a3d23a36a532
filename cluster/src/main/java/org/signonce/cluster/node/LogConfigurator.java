package org.signonce.cluster.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Sends logs to stderr: warnings as text in a command, and one JSON object for each event in a node. Logback finds this
 * class through {@link java.util.ServiceLoader}, which starts faster than an XML file.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
    /** The threads of a warm-up network have this prefix. Their events say nothing about the node, and are dropped. */
    public static final String WARM_UP_THREAD_PREFIX = "warm-up-";

    private static final String LEVEL_VARIABLE = "SIGNONCE_LOG_LEVEL";

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        installAppender(loggerContext, Level.WARN, LogConfigurator::formatText);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    public static void switchToJson(String nodeName) {
        installAppender(
                (LoggerContext) LoggerFactory.getILoggerFactory(), Level.INFO, event -> formatJson(nodeName, event));
    }

    private static String formatText(ILoggingEvent event) {
        return event.getLevel() + " " + event.getFormattedMessage() + "\n"
                + ThrowableProxyUtil.asString(event.getThrowableProxy());
    }

    private static String formatJson(String nodeName, ILoggingEvent event) {
        ObjectNode line = JsonNodeFactory.instance
                .objectNode()
                .put("time", event.getInstant().toString())
                .put("level", event.getLevel().toString())
                .put("node", nodeName)
                .put("logger", event.getLoggerName())
                .put("message", event.getFormattedMessage());
        if (event.getThrowableProxy() != null) {
            line.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        return line + "\n";
    }

    private static void installAppender(
            LoggerContext loggerContext, Level defaultLevel, Function<ILoggingEvent, String> formatter) {
        var encoder = new LayoutWrappingEncoder<ILoggingEvent>();
        encoder.setLayout(new LayoutBase<>() {
            @Override
            public String doLayout(ILoggingEvent event) {
                return event.getThreadName().startsWith(WARM_UP_THREAD_PREFIX) ? "" : formatter.apply(event);
            }
        });
        var appender = new ConsoleAppender<ILoggingEvent>();
        appender.setContext(loggerContext);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.start();
        Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.detachAndStopAllAppenders();
        root.addAppender(appender);
        root.setLevel(Level.toLevel(System.getenv(LEVEL_VARIABLE), defaultLevel));
        // Ratis logs a stack trace every few retries to a peer that is down; the controller reports that in one line.
        loggerContext.getLogger("org.apache.ratis").setLevel(root.isDebugEnabled() ? Level.INFO : Level.ERROR);
        // The HTTP client's debug lines hold the API key.
        loggerContext.getLogger("org.apache.hc").setLevel(Level.WARN);
    }
}
