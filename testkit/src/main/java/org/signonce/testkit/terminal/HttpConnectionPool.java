package org.signonce.testkit.terminal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One terminal's connections to one gateway. Like any HTTP/1.1 client, it opens another while all are busy. */
final class HttpConnectionPool {
    /** The limit of browsers for one host. */
    static final int MAX_CONNECTION_COUNT = 6;

    private final Supplier<HttpLink> linkFactory;
    private final List<HttpLink> links = new ArrayList<>(2);

    HttpConnectionPool(Supplier<HttpLink> linkFactory) {
        this.linkFactory = linkFactory;
    }

    /** Returns null if all {@link #MAX_CONNECTION_COUNT} links are busy. */
    @Nullable
    HttpLink findIdleLink() {
        for (HttpLink link : links) {
            if (!link.isBusy()) {
                return link;
            }
        }
        if (links.size() == MAX_CONNECTION_COUNT) {
            return null;
        }
        links.add(linkFactory.get());
        return links.getLast();
    }

    int countConnections() {
        return (int) links.stream().filter(HttpLink::isConnected).count();
    }

    void closeConnections() {
        links.forEach(HttpLink::close);
    }
}
