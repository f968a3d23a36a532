<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.signonce</groupId>
    <artifactId>signonce-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>signonce-cluster</artifactId>
  <description>Node processes, configuration generation and the local cluster launcher.</description>
  <dependencies>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-guarantor</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-ledger</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-watchtower</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.signonce</groupId>
      <artifactId>signonce-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
  </dependencies>
</project>
