package org.signonce.runtime.production;

import org.jspecify.annotations.Nullable;
import org.signonce.runtime.RoundRobinQueue;

/** New requests that wait for the event loop. Their parties take turns. Thread-safe. */
final class RequestQueue {
    private RoundRobinQueue<Object, Runnable> requests = new RoundRobinQueue<>();
    private volatile boolean isEmpty = true;

    synchronized void addRequest(Object partyKey, Runnable request) {
        requests.addItem(partyKey, request);
        isEmpty = false;
    }

    @Nullable
    Runnable pollRequest() {
        if (isEmpty) {
            return null;
        }
        synchronized (this) {
            Runnable request = isEmpty ? null : requests.removeNext();
            isEmpty = requests.getSize() == 0;
            return request;
        }
    }

    boolean isEmpty() {
        return isEmpty;
    }

    synchronized void clear() {
        requests = new RoundRobinQueue<>();
        isEmpty = true;
    }
}
