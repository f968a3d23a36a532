package org.signonce.testkit.adversary;

/** One entry of a workload's {@code operators} section. */
public record OperatorSpec() {}
